package io.regionstore.importexport;

import java.nio.file.Path;

/**
 * How to import a file by a bulk load.
 *
 * @param loadId an import with the same id skips what this one has loaded, or is rejected if it has
 *     other rows in that key range. If it is empty, the import generates one
 * @param temporaryDirectory holds the sorted runs, which are a little larger than the rows
 */
public record BulkOptions(String loadId, Path temporaryDirectory) {}
