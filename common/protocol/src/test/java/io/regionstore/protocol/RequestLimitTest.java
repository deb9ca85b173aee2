package io.regionstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.buffer.Unpooled;
import io.regionstore.rpc.RpcMethod;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestLimitTest {
  @Test
  void everyAdministrativeMethodBoundsTheBytesOfItsRequest() throws IllegalAccessException {
    var content = new byte[100 << 20];
    for (Class<?> type : List.of(AdminMethods.class, BackupMethods.class)) {
      for (Field field : type.getFields()) {
        if (field.get(null) instanceof RpcMethod<?, ?> method) {
          assertThatThrownBy(() -> method.requestCodec().decode(Unpooled.wrappedBuffer(content)))
              .as(method.name())
              .hasMessageContaining("has 104857600 bytes, and the limit is");
        }
      }
    }
  }

  @Test
  void rejectsLookupOfOversizedTableName() {
    LocateRequest request = LocateRequest.newBuilder().setTableName("t".repeat(4 << 20)).build();

    assertThatThrownBy(() -> decodeRequest(DataMethods.LOCATE, request))
        .hasMessageContaining("and the limit is");
  }

  @Test
  void acceptsTheMostSplitKeysAndRejectsTooManyFields() {
    assertThat(
            decodeRequest(AdminMethods.CREATE_TABLE, createRequest(50_000, 168))
                .getSplitKeysCount())
        .isEqualTo(50_000);
    assertThatThrownBy(() -> decodeRequest(AdminMethods.CREATE_TABLE, createRequest(600_000, 1)))
        .hasMessageContaining("more than 500000 fields");
  }

  @Test
  void countsTheElementsOfPackedFields() {
    var request = AddRestoreRegionsRequest.newBuilder();
    request
        .addRegionsBuilder()
        .addFilesBuilder()
        .addFamilyTimeRangesBuilder()
        .addAllQuantilesMicros(Collections.nCopies(16 << 20, 0L));

    assertThatThrownBy(() -> decodeRequest(BackupMethods.ADD_RESTORE_REGIONS, request.build()))
        .hasMessageContaining("more than 500000 fields");
  }

  private static CreateTableRequest createRequest(int keyCount, int keyLength) {
    return CreateTableRequest.newBuilder()
        .addAllSplitKeys(Collections.nCopies(keyCount, ByteString.copyFrom(new byte[keyLength])))
        .build();
  }

  private static <Q extends MessageLite> Q decodeRequest(RpcMethod<Q, ?> method, Q request) {
    return method.requestCodec().decode(Unpooled.wrappedBuffer(request.toByteArray()));
  }
}
