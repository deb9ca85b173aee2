package io.regionstore.gateway;

import io.grpc.Attributes;
import io.grpc.ServerTransportFilter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * What the calls of one connection use. The gateway keeps memory and permits for connections that
 * use little, so that the unread streams and the write backlogs of others do not block them.
 */
final class ConnectionUsage {
  static final Attributes.Key<ConnectionUsage> ATTRIBUTE = Attributes.Key.create("usage");

  static final ServerTransportFilter FILTER =
      new ServerTransportFilter() {
        @Override
        public Attributes transportReady(Attributes attributes) {
          return attributes.toBuilder().set(ATTRIBUTE, new ConnectionUsage()).build();
        }
      };

  /** The pages that wait for their regular pool, and may move to the spare one. */
  final SequencedSet<PageReservation> waitingPages = new LinkedHashSet<>();

  /** Its queries that have taken, or wait for, a part of {@link GatewayMemory#groups}. */
  final Set<QueryMemory> regularGroupAttempts = new HashSet<>();

  /** The fixed cost and the unparsed requests of its writes. */
  long writeBytes;

  /** The pages that its reads hold. */
  long pageBytes;

  /** Its part of {@link GatewayMemory#spareGroups}. */
  long spareGroupBytes;

  /** The part of {@link #permitCount} that is from the spare permits. */
  int sparePermitCount;

  int permitCount;
}
