package io.regionstore.client;

/** Whether a change that destroys data can be undone. */
public enum UndoMode {
  /** Takes a snapshot first, which lasts for {@code master.undo-period}: 24 hours by default. */
  SNAPSHOT,
  /** Takes no snapshot, so the change is final. */
  PURGE
}
