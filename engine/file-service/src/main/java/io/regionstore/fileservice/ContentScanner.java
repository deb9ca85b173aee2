package io.regionstore.fileservice;

/**
 * Verifies the checksums that a file's writer has put in its content. They reveal bytes that
 * changed before a file server computed its page checksums, as in faulty memory.
 */
public interface ContentScanner {
  /** For content without checksums. */
  ContentScanner ACCEPT_ALL =
      new ContentScanner() {
        @Override
        public void addBytes(byte[] bytes) {}

        @Override
        public boolean isValid() {
          return true;
        }
      };

  /** Takes the file's next bytes. */
  void addBytes(byte[] bytes);

  /** Returns whether the bytes so far are a valid file. */
  boolean isValid();
}
