package io.regionstore.gateway;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;

/** What the {@code ReadRows} calls of one shard share. */
record ReadResources(
    EventLoop loop, ReadPermits permits, GatewayMemory memory, Duration stallTimeout) {}
