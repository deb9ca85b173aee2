package io.regionstore.client.internal.routing;

import org.jspecify.annotations.Nullable;

/**
 * The unfinished operations of a table, oldest first, which is also the order of their deadlines.
 * The links are fields of the operations, so adding and removing allocate nothing.
 */
final class OperationList {
  private @Nullable Operation oldest;
  private @Nullable Operation newest;

  @Nullable Operation getOldest() {
    return oldest;
  }

  void add(Operation operation) {
    operation.older = newest;
    if (newest == null) {
      oldest = operation;
    } else {
      newest.newer = operation;
    }
    newest = operation;
  }

  void remove(Operation operation) {
    if (operation.older == null) {
      oldest = operation.newer;
    } else {
      operation.older.newer = operation.newer;
    }
    if (operation.newer == null) {
      newest = operation.older;
    } else {
      operation.newer.older = operation.older;
    }
    operation.older = null;
    operation.newer = null;
  }
}
