import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.util.Bytes;

/** Uses the shaded client and HBase's libraries in one process. It needs no HBase cluster. */
public final class MigrationCheck {
  private MigrationCheck() {}

  /** Takes the seeds, and the name of a table to create. */
  public static void main(String[] arguments) throws IOException {
    if (System.getProperty("os.arch").equals("amd64")) {
      // Without its native library, the client would fall back to NIO and report nothing.
      org.apache.hbase.thirdparty.io.netty.channel.epoll.Epoll.ensureAvailability();
      io.regionstore.shaded.io.netty.channel.epoll.Epoll.ensureAvailability();
    }
    Get hbaseGet = ProtobufUtil.toGet(ProtobufUtil.toGet(new Get(Bytes.toBytes("van-7"))));
    String tableName = arguments[1];
    try (var client = RegionStoreClient.connect(arguments[0])) {
      client.getAdmin().createTable(TableDefinition.create(tableName).withFamily("status"));
      Table table = client.getTable(tableName);
      table.put(Bytes.toString(hbaseGet.getRow()), "status", "driver", "Kim");
      List<String> keys = table.scanToStream(Scan.ALL).map(Row::getKeyAsString).toList();
      if (!keys.equals(List.of("van-7"))) {
        throw new AssertionError("expected keys=[van-7], but the scan returned " + keys);
      }
    }
  }
}
