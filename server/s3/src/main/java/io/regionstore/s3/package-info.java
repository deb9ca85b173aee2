/** Backup storage in an S3-compatible object store. */
@NullMarked
package io.regionstore.s3;

import org.jspecify.annotations.NullMarked;
