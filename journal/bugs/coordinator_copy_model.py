"""Exhaustive search for two disjoint quorums. See coordinator-copy-votes-beside-its-original.md.

Member A has two processes, and its peers are B and C. One pin of {A, B} can exclude C, which keeps
running, and may respond before it raises its disk epoch.
"""

from collections.abc import Iterator
from typing import NamedTuple

B, C = 0, 1
Incarnation = tuple[int, int]


class Rule(NamedTuple):
    draws_incarnation: bool
    awaited_peer_count: int
    disk_epochs_per_pin: int


class Process(NamedTuple):
    phase: str
    incarnation: Incarnation = (0, 0)
    disk_epoch: int = 0
    has_pin: bool = False
    knows_return: bool = False
    responders: frozenset[int] = frozenset()
    is_pin_confirmed: bool = False


class Peer(NamedTuple):
    incarnation: Incarnation = (0, 0)
    disk_epoch: int = 0
    has_pin: bool = False
    knows_return: bool = False


class State(NamedTuple):
    processes: tuple[Process, ...] = (Process("voting"), Process("absent"))
    peers: tuple[Peer, ...] = (Peer(), Peer())
    has_restarted: bool = False


def enter_phase(process: Process, phase: str) -> Process:
    return process._replace(phase=phase, responders=frozenset(), is_pin_confirmed=False)


def set_process(state: State, index: int, process: Process) -> State:
    return state._replace(processes=(*state.processes[:index], process, *state.processes[index + 1 :]))


def set_peer(state: State, index: int, peer: Peer) -> State:
    return state._replace(peers=(*state.peers[:index], peer, *state.peers[index + 1 :]))


def list_exchanges(state: State, index: int, peer_index: int) -> Iterator[State]:
    """Yields the states after the request alone, and after its response."""
    process, peer = state.processes[index], state.peers[peer_index]
    if process.incarnation >= peer.incarnation:
        peer = peer._replace(incarnation=process.incarnation, disk_epoch=max(peer.disk_epoch, process.disk_epoch))
    peer = peer._replace(knows_return=peer.knows_return or process.knows_return)
    state = set_peer(state, peer_index, peer)
    yield state
    if peer.incarnation > process.incarnation or peer.disk_epoch > process.disk_epoch:
        # A renewal of this disk would need a quorum of B and C.
        yield set_process(state, index, Process("old"))
        return
    process = process._replace(responders=process.responders | {peer_index}, knows_return=peer.knows_return)
    if peer_index == B:
        has_pin = process.has_pin and not peer.knows_return
        process = process._replace(has_pin=has_pin, is_pin_confirmed=has_pin and peer.has_pin)
    yield set_process(state, index, process)


def list_steps(process: Process, index: int, rule: Rule) -> Iterator[Process]:
    if process.phase == "voting" and not process.has_pin and not process.knows_return:
        yield process._replace(has_pin=True, disk_epoch=process.disk_epoch + rule.disk_epochs_per_pin)
    if process.phase == "checking" and (len(process.responders) == 2 or process.is_pin_confirmed):
        for random_bits in ((0, 2), (1,))[index]:
            drawn = (process.incarnation[0] + 1, random_bits) if rule.draws_incarnation else process.incarnation
            yield enter_phase(process, "publishing")._replace(incarnation=drawn, disk_epoch=process.disk_epoch + 1)
    if process.phase == "publishing" and (
        len(process.responders) >= rule.awaited_peer_count or process.is_pin_confirmed
    ):
        yield enter_phase(process, "voting")


def list_successors(state: State, rule: Rule) -> Iterator[State]:
    original, copy = state.processes
    if not state.peers[B].knows_return:
        yield set_peer(state, B, state.peers[B]._replace(has_pin=True))
    yield set_peer(state, C, state.peers[C]._replace(knows_return=True))
    if state.peers[C].knows_return:
        yield set_peer(state, B, state.peers[B]._replace(knows_return=True))
    if original.phase != "old" and copy.phase == "absent":
        yield set_process(state, 1, enter_phase(original, "checking"))
    if original.phase != "old" and not state.has_restarted:
        yield set_process(state, 0, enter_phase(original, "checking"))._replace(has_restarted=True)
    for index, process in enumerate(state.processes):
        if process.phase not in ("absent", "old"):
            yield from (set_process(state, index, step) for step in list_steps(process, index, rule))
            yield from list_exchanges(state, index, B)
            yield from list_exchanges(state, index, C)


def can_form_quorum(state: State, index: int, peer_index: int) -> bool:
    process = state.processes[index]
    is_excluded = peer_index == C and process.has_pin
    return process.phase == "voting" and state.peers[peer_index].incarnation <= process.incarnation and not is_excluded


def search_states(rule: Rule) -> None:
    states, queue = {State()}, [State()]
    while queue:
        successors = set(list_successors(queue.pop(), rule)) - states
        states |= successors
        queue.extend(successors)
    unsafe_count = sum(
        any(can_form_quorum(state, 0, peer) and can_form_quorum(state, 1, 1 - peer) for peer in (B, C))
        for state in states
    )
    print(f"{rule}: {len(states)} states, {unsafe_count} with disjoint quorums")


for searched_rule in (Rule(False, 2, 0), Rule(True, 1, 2), Rule(True, 2, 0), Rule(True, 2, 1), Rule(True, 2, 2)):
    search_states(searched_rule)
