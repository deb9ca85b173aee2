package io.regionstore.master.membership;

/** What can be wrong with a server whose process responds. {@link HealthPolicy} applies these. */
enum Symptom {
  NOT_JOINED("it has not joined", 10),
  STALLED_LOG("its log is stalled while other logs progress", 1),
  REPEATED_PAUSES("it is paused for much of the time", 2),
  /** The timeout outlasts a reconnection after a leader election among the coordinators. */
  DISCONNECTED("it cannot call the coordinators or the master", 6),
  /** Certificates that were issued together expire within the timeout, and no region then moves. */
  INVALID_CERTIFICATE("its certificate is not valid", 6),
  /** The timeout outlasts the 5 s in which a process probes each unresponsive file server again. */
  PARTITIONED("it reaches too few file servers", 8);

  final String description;

  /** For how many failure timeouts the symptom must count before the server is fenced. */
  final int timeoutFactor;

  Symptom(String description, int timeoutFactor) {
    this.description = description;
    this.timeoutFactor = timeoutFactor;
  }
}
