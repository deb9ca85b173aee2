package io.regionstore.storage;

import io.regionstore.protocol.FileReference;
import java.util.List;

/**
 * A choice of files to rewrite.
 *
 * @param inputs adjacent elements of the region's file list, oldest first
 * @param includesOldestFile whether no older file exists, so that deletes can be dropped
 * @param priority comparable across regions; the highest runs first
 */
public record CompactionPlan(
    List<FileReference> inputs, boolean includesOldestFile, double priority) {}
