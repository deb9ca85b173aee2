package io.regionstore.client;

import java.util.List;

/**
 * The result of one read of a change stream.
 *
 * @param changes may be empty. Those of one key are in the order in which they were applied
 * @param token resumes after this batch and all earlier ones
 * @param isCaughtUp whether the reader has returned every change that was acknowledged before its
 *     first read
 */
public record ChangeBatch(List<Change> changes, ChangeToken token, boolean isCaughtUp) {}
