package io.regionstore.launcher;

/** The POSIX signals that a local cluster sends to a process. */
public enum Signal {
  /** Ends the process at once, as a crash does. */
  KILL,
  /** Makes the process hand over its work and exit. */
  TERM,
  /** Pauses the process. */
  STOP,
  /** Resumes a paused process. */
  CONT
}
