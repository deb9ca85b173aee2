package io.regionstore.runtime.compression;

import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compresses a sequence of inputs that consist of similar records, for data whose CPU time matters
 * more than its size. Where an {@link AdaptiveCompressor} selects zstd, it uses {@link
 * Codec#TEMPLATE} if that is at most an eighth larger. See journal/decisions/template-codec.md. Not
 * thread-safe.
 *
 * <p>A <em>probe</em> compares the two, at intervals and whenever the template's ratio worsens. If
 * the template loses, a new one is learned, and ever more rarely while those lose too. Every
 * template payload is decoded and compared with its input. The output is deterministic.
 */
public final class RecordCompressor implements Compressor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordCompressor.class);

  private static final int MAX_INPUT_BYTES = 2 << 20;

  /** Shorter records take more time than with zstd. */
  private static final int MIN_RECORD_BYTES = 128;

  private static final int MAX_ANCHOR_SAMPLE_BYTES = 32 << 10;
  private static final int MAX_SAMPLE_BYTES = 256 << 10;
  private static final int MIN_SAVING_DIVISOR = 8;

  /** A shorter input, such as the last of a file, says little about the template. */
  private static final int MIN_INPUT_PER_TEMPLATE_BYTE = 8;

  /** Below this, a template may be from a sample in which a field was constant. */
  private static final double MIN_MASKED_SHARE = 0.75;

  private static final double MAX_RATIO_GROWTH = 1.25;

  // In inputs. Learning takes as long as zstd needs for several blocks.
  private static final int PROBE_INTERVAL = 64;
  private static final int FIRST_LEARNING_DELAY = 2;
  private static final int MIN_LEARNING_INTERVAL = 16;
  private static final int MAX_LEARNING_INTERVAL = 1024;
  private static final int LEARNING_INTERVAL_GROWTH = 8;

  private final BooleanSupplier allowsTemplates;
  private final @Nullable AdaptiveCompressor generalCompressor;
  private @Nullable TemplateEncoder encoder;
  private byte @Nullable [] template;
  private double maxRatio;
  private int inputsUntilProbe;
  private int inputsUntilLearning = FIRST_LEARNING_DELAY;
  private int learningInterval = MIN_LEARNING_INTERVAL;

  /** While {@code allowsTemplates} is false, this equals an {@link AdaptiveCompressor}. */
  public RecordCompressor(BooleanSupplier allowsTemplates) {
    this(allowsTemplates, new AdaptiveCompressor());
  }

  private RecordCompressor(
      BooleanSupplier allowsTemplates, @Nullable AdaptiveCompressor generalCompressor) {
    this.allowsTemplates = allowsTemplates;
    this.generalCompressor = generalCompressor;
  }

  /** Returns a compressor that uses a template if that saves half, and otherwise no codec. */
  public static RecordCompressor createTemplateOnly() {
    return new RecordCompressor(() -> true, /* generalCompressor= */ null);
  }

  /** Returns whether the next input will probably get {@link Codec#TEMPLATE}. */
  public boolean hasTemplate() {
    return template != null;
  }

  @Override
  public Payload compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    var input = new Input(source, offset, length, target, targetOffset);
    if (length <= MAX_INPUT_BYTES && allowsTemplates.getAsBoolean()) {
      try {
        return selectPayload(input);
      } catch (DataFormatException | IndexOutOfBoundsException defect) {
        LOGGER.error("The template codec failed, so length={} bytes get another", length, defect);
        template = null;
        inputsUntilLearning = MAX_LEARNING_INTERVAL;
      }
    }
    return compressWithoutTemplate(input);
  }

  private Payload compressWithoutTemplate(Input input) {
    if (generalCompressor == null) {
      System.arraycopy(input.source, input.offset, input.target, input.targetOffset, input.length);
      return new Payload(Codec.NONE, input.length);
    }
    return generalCompressor.compress(
        input.source, input.offset, input.length, input.target, input.targetOffset);
  }

  private record Input(byte[] source, int offset, int length, byte[] target, int targetOffset) {}

  private Payload selectPayload(Input input) throws DataFormatException {
    inputsUntilLearning = Math.max(-1, inputsUntilLearning - 1);
    int payloadLength = encodeRecords(template, input);
    if (template != null
        && --inputsUntilProbe >= 0
        && payloadLength - template.length <= maxRatio * input.length) {
      return writePayload(template, payloadLength, input);
    }
    Payload general = compressWithoutTemplate(input);
    if (generalCompressor != null && general.codec() != Codec.ZSTD) {
      template = null;
      return general;
    }
    int maxLength =
        generalCompressor == null
            ? input.length / 2
            : general.length() + general.length() / MIN_SAVING_DIVISOR;
    if (payloadLength > maxLength) {
      if (template != null && input.length < MIN_INPUT_PER_TEMPLATE_BYTE * template.length) {
        return general;
      }
      template = inputsUntilLearning < 0 ? learnTemplate(input, maxLength) : null;
      payloadLength = encodeRecords(template, input);
    } else if (inputsUntilLearning < 0
        && getEncoder().getMaskedBytes() < input.length * MIN_MASKED_SHARE) {
      byte[] shorterTemplate = learnTemplate(input, payloadLength - 1);
      template = shorterTemplate != null ? shorterTemplate : template;
      payloadLength = encodeRecords(template, input);
    }
    if (template == null) {
      return general;
    }
    inputsUntilProbe = PROBE_INTERVAL;
    maxRatio = MAX_RATIO_GROWTH * (payloadLength - template.length) / input.length;
    return writePayload(template, payloadLength, input);
  }

  /** Returns the template with the shortest payload, unless that exceeds {@code maxLength}. */
  private byte @Nullable [] learnTemplate(Input input, int maxLength) {
    int sampleLength = Math.min(input.length, MAX_SAMPLE_BYTES);
    byte[] bestTemplate = null;
    int bestLength = maxLength + 1;
    for (long anchor :
        AnchorFinder.findAnchors(
            input.source, input.offset, Math.min(input.length, MAX_ANCHOR_SAMPLE_BYTES))) {
      byte[] candidate =
          TemplateLearner.learnTemplate(input.source, input.offset, sampleLength, anchor);
      if (candidate == null
          || new RecordTemplate(candidate, 0).referenceLength < MIN_RECORD_BYTES) {
        continue;
      }
      int payloadLength = encodeRecords(candidate, input);
      if (payloadLength < bestLength) {
        bestTemplate = candidate;
        bestLength = payloadLength;
      }
    }
    learningInterval =
        bestTemplate != null
            ? MIN_LEARNING_INTERVAL
            : Math.min(MAX_LEARNING_INTERVAL, LEARNING_INTERVAL_GROWTH * learningInterval);
    inputsUntilLearning = learningInterval;
    return bestTemplate;
  }

  private int encodeRecords(byte @Nullable [] candidate, Input input) {
    return candidate == null
        ? TemplateEncoder.NO_PAYLOAD
        : getEncoder().encodeRecords(candidate, input.source, input.offset, input.length);
  }

  private Payload writePayload(byte[] encodedTemplate, int payloadLength, Input input)
      throws DataFormatException {
    getEncoder().writePayload(encodedTemplate, input.target, input.targetOffset);
    byte[] content = getEncoder().getScratchArray();
    Codec.TEMPLATE.decompress(
        input.target, input.targetOffset, payloadLength, content, input.length);
    int mismatchOffset =
        Arrays.mismatch(
            content, 0, input.length, input.source, input.offset, input.offset + input.length);
    if (mismatchOffset >= 0) {
      throw new DataFormatException("the decoded bytes differ at offset=" + mismatchOffset);
    }
    return new Payload(Codec.TEMPLATE, payloadLength);
  }

  private TemplateEncoder getEncoder() {
    if (encoder == null) {
      encoder = new TemplateEncoder();
    }
    return encoder;
  }
}
