package io.regionstore.storage.columnar;

import io.regionstore.protocol.MutationCursor;
import java.util.function.Predicate;

/**
 * The parts of rows that a read needs. A decoder may return more, and returns all deletes.
 *
 * @param columnFilter tests a cell that has only a family and a qualifier
 * @param needsValues if false, cells may have empty values
 */
public record Projection(Predicate<MutationCursor> columnFilter, boolean needsValues) {}
