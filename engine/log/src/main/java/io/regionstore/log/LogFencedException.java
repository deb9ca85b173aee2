package io.regionstore.log;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** The log itself is fenced or closed, as opposed to one replica of one segment. */
final class LogFencedException extends StoreException {
  LogFencedException(long logId) {
    super(ErrorCode.FENCED, "logId=%d is fenced".formatted(logId));
  }
}
