package io.regionstore.client;

import java.time.Duration;
import java.util.Optional;

/**
 * One server process of the cluster.
 *
 * @param role {@code master}, {@code region-server}, {@code file-server}, {@code coordinator} or
 *     {@code gateway}
 * @param state {@code live}; {@code unready} if it runs but fails its readiness check; {@code
 *     down}; or {@code unknown} while no coordinator responds
 * @param address empty if it is not known
 * @param downDuration the time since a master found the node down, if one has recorded that
 * @param isAwaited whether a recovery is blocked until the node returns or is declared lost
 * @param unreadyReason empty unless {@code state} is {@code unready}
 * @param version the release that the process runs or last ran. Empty if it is not known
 * @param supportedFeatureLevel the highest feature level of that release, or 0 if it is not known
 */
public record NodeInfo(
    String name,
    String role,
    String state,
    String address,
    Optional<Duration> downDuration,
    boolean isAwaited,
    String unreadyReason,
    String version,
    int supportedFeatureLevel) {}
