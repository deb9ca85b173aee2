# Google's Node client read corrupt text from values above 1 MiB

An independent model tester wrote 400,000 euro signs, and read replacement characters at byte 1,048,576.

**Cause.** A chunk ended inside a UTF-8 character. That is legal, but the client decodes each chunk separately.

**Fix.** `ChunkEncoder` moves the end of a chunk back over up to three continuation bytes.

**What remains.** By its source, the client has the same defect with other values of its `encoding` option, such as `base64`. `decode: false` avoids it.

**Test.** "decodes text whose characters span the chunk size", in `checks.js` of `GatewayTest`, failed without the fix.
