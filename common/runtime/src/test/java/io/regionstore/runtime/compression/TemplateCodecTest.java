package io.regionstore.runtime.compression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.DataFormatException;
import org.junit.jupiter.api.Test;

/** Set the system property {@code template.seeds} for a longer search. */
class TemplateCodecTest {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int OFFSET = 3;

  /** See {@link #createRecord} for the placeholders. */
  private static final String PATTERN =
      "\0\0??{'device':'%%%%%%%%%%%%%%%%%%%%','reading':#.###,'count':*,'state':'@','serial':'^^^^^^^^',"
          + "'description':'this text is equal in every message'}";

  private final Random random = new Random(1);

  /** Bypasses the verification of {@link RecordCompressor}, which would conceal a defect. */
  @Test
  void restoresMutatedRecordsOfRandomPatterns() throws DataFormatException {
    int seedCount = Integer.getInteger("template.seeds", 1500);
    int encodedCount = 0;
    var encoder = new TemplateEncoder();
    for (int seed = 0; seed < seedCount; seed++) {
      random.setSeed(31L * seed);
      String pattern = createPattern();
      byte[] sample = createBlock(pattern, random.nextInt(BLOCK_BYTES), random.nextInt(3));
      for (long anchor : AnchorFinder.findAnchors(sample, 0, sample.length)) {
        byte[] template = TemplateLearner.learnTemplate(sample, 0, sample.length, anchor);
        byte[] source =
            createBlock(pattern, OFFSET + random.nextInt(BLOCK_BYTES), random.nextInt(30));
        int length = source.length - OFFSET;
        int payloadLength =
            template == null
                ? TemplateEncoder.NO_PAYLOAD
                : encoder.encodeRecords(template, source, OFFSET, length);
        if (payloadLength != TemplateEncoder.NO_PAYLOAD) {
          byte[] payload = new byte[OFFSET + payloadLength];
          encoder.writePayload(template, payload, OFFSET);
          byte[] content = new byte[length];
          Codec.TEMPLATE.decompress(payload, OFFSET, payloadLength, content, length);
          assertThat(Arrays.mismatch(content, 0, length, source, OFFSET, source.length))
              .as("first mismatch with seed=%d", seed)
              .isEqualTo(-1);
          encodedCount++;
        }
      }
    }
    assertThat(encodedCount).isGreaterThan(seedCount / 2);
  }

  @Test
  void selectsTemplateForRecordsAndFollowsChangeOfPattern() {
    var compressor = new RecordCompressor(() -> true);
    assertThat(compressBlocks(compressor, PATTERN).subList(2, 100)).containsOnly(Codec.TEMPLATE);
    List<Codec> codecs =
        compressBlocks(compressor, "sequence=####### of the checksum " + "%".repeat(120));
    assertThat(codecs.subList(20, 100)).containsOnly(Codec.TEMPLATE);
    assertThat(compressBlocks(compressor, "?")).containsOnly(Codec.NONE);
  }

  @Test
  void templateOnlyCompressorSelectsNoGeneralCodec() {
    assertThat(compressBlocks(RecordCompressor.createTemplateOnly(), PATTERN))
        .containsOnly(Codec.NONE, Codec.TEMPLATE)
        .endsWith(Codec.TEMPLATE);
    assertThat(compressBlocks(RecordCompressor.createTemplateOnly(), "#")).containsOnly(Codec.NONE);
  }

  @Test
  void selectsNoTemplateForShortRecords() {
    assertThat(compressBlocks(new RecordCompressor(() -> true), "sequence number=############"))
        .containsOnly(Codec.ZSTD);
  }

  @Test
  void selectsNoTemplateUnlessAllowed() {
    assertThat(compressBlocks(new RecordCompressor(() -> false), PATTERN)).containsOnly(Codec.ZSTD);
  }

  @Test
  void rejectsTruncatedPayloadAndWrongContentLength() {
    var compressor = new RecordCompressor(() -> true);
    compressBlocks(compressor, PATTERN);
    byte[] target = new byte[Codec.getMaxPayloadLength(BLOCK_BYTES)];
    Payload payload =
        compressor.compress(createBlock(PATTERN, BLOCK_BYTES, 0), 0, BLOCK_BYTES, target, 0);
    assertThat(payload.codec()).isEqualTo(Codec.TEMPLATE);
    byte[] content = new byte[BLOCK_BYTES];
    assertThatThrownBy(
            () -> Codec.TEMPLATE.decompress(target, 0, payload.length() - 1, content, BLOCK_BYTES))
        .isInstanceOf(DataFormatException.class);
    assertThatThrownBy(
            () -> Codec.TEMPLATE.decompress(target, 0, payload.length(), content, BLOCK_BYTES - 1))
        .isInstanceOf(DataFormatException.class);
  }

  private List<Codec> compressBlocks(Compressor compressor, String pattern) {
    var codecs = new ArrayList<Codec>();
    byte[] target = new byte[Codec.getMaxPayloadLength(BLOCK_BYTES)];
    for (int count = 0; count < 100; count++) {
      byte[] block = createBlock(pattern, BLOCK_BYTES, 0);
      codecs.add(compressor.compress(block, 0, BLOCK_BYTES, target, 0).codec());
    }
    return codecs;
  }

  private String createPattern() {
    var pattern = new StringBuilder("first field");
    String placeholders = random.nextBoolean() ? "#%^?" : "#%^?*@";
    for (int count = random.nextInt(random.nextInt(9) == 0 ? 300 : 20); count >= 0; count--) {
      pattern.append(
          selectCharacters("xyz\0 :,.-1a", random.nextInt(random.nextInt(40) == 0 ? 300 : 9)));
      pattern.append(
          selectCharacters(placeholders, 1)
              .repeat(random.nextInt(random.nextInt(40) == 0 ? 300 : 10)));
    }
    return pattern.toString();
  }

  /** Replaces, inserts or deletes bytes at up to {@code mutationCount} offsets. */
  private byte[] createBlock(String pattern, int length, int mutationCount) {
    var block = new StringBuilder();
    while (block.length() <= length) {
      block.append(createRecord(pattern));
    }
    for (int count = 0; count < mutationCount && !block.isEmpty(); count++) {
      int offset = random.nextInt(block.length());
      String characters = random.nextBoolean() ? "0-./:`afgAFG" : createRecord("???");
      int byteCount = random.nextInt(random.nextInt(9) == 0 ? 90 : 3);
      block.replace(
          offset,
          offset + (random.nextBoolean() ? byteCount : random.nextInt(3)),
          selectCharacters(characters, byteCount));
    }
    return Arrays.copyOf(block.toString().getBytes(ISO_8859_1), length);
  }

  private String createRecord(String pattern) {
    var record = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      record.append(
          switch (pattern.charAt(index)) {
            case '#' -> selectCharacters("0123456789", 1);
            case '%' -> selectCharacters("0123456789abcdef", 1);
            case '^' -> selectCharacters("0123456789ABCDEF", 1);
            case '?' -> String.valueOf((char) random.nextInt(256));
            case '*' -> selectCharacters("0123456789.-", random.nextInt(5));
            case '@' -> selectCharacters("ghijklMNOP_", random.nextInt(1, 9));
            default -> pattern.substring(index, index + 1);
          });
    }
    return record.toString();
  }

  private String selectCharacters(String alphabet, int count) {
    var text = new StringBuilder();
    for (int index = 0; index < count; index++) {
      text.append(alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return text.toString();
  }
}
