package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** A write depends on cells whose expiry is unconfirmed for longer than a client retries. */
public final class HiddenCellException extends StoreException {
  HiddenCellException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }
}
