# Reloading certificates

## Problem

Renewing a certificate needed a restart of every process on the machine, and replacing an authority stopped the cluster.
A process has four TLS stacks: the native transport, gRPC, the JDK's HTTP server and ZooKeeper.

## Decision

`Credential` hands each stack a context that delegates to the one built from the current files. Each transport requests a read of the files once a second,
off the event loop. New content counts after two equal reads and a validation, so a copy in progress or a wrong file changes nothing.

A server rejects the calls of a client connection once that connection's certificate expires. So a renewed client also retires its connections:
their calls finish, and new calls open new ones. A server does so [when the authorities change](../bugs/removed-authority-keeps-server-connections.md).

## Options

These were compared by reading the libraries' sources and by reasoning. Nothing was measured.

| rejected option | reason |
| --- | --- |
| Delegating key and trust managers in one context | A resumed session calls neither, so it would keep an old certificate or a removed authority |
| ZooKeeper's own reloading | It would be a second mechanism without the validation. Its client port and its sessions already read the files for each connection, so a wrong file broke them at once |
| `WatchService` | It misses a replaced directory, a changed symbolic link and network file systems |
| One step that issues from the new authorities at once | A peer that has not yet received the new `server-ca.pem` would reject the certificates |

## Untried

- A metric of the earliest expiry among connected clients.
