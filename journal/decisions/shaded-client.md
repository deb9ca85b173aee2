# The shaded client

A migration needs this client and `hbase-client:2.6.4-hadoop3` in one application. Maven then selected some Netty modules
from HBase's 4.1, and `connect` failed with `NoClassDefFoundError: io/netty/channel/SingleThreadIoEventLoop`.

| option | assessment |
| --- | --- |
| Tell users to import Netty's 4.2 BOM | It runs HBase's and Hadoop's libraries on a version that they were not built for |
| Shade `regionstore-client` itself | The servers and the gateway share its Netty and protobuf types, and a released artifact would change |
| A second artifact, `regionstore-client-shaded` | Chosen. One jar of 6 MB with the same packages |

Netty finds its native library by its package prefix, and the client falls back to NIO without a message if the file has the
wrong name. So `scripts/test-client-artifacts` requires epoll to load, beside HBase's own relocated copy. Its first version
loaded the unrelocated Netty's epoll instead, and failed: HBase's dependencies lack that native library.

The SLF4J API is not relocated, so that the client logs to the application's backend. If this client comes first in a POM,
SLF4J 2 wins and ignores the 1.7 binding that HBase's client brings, with a warning. Depending on 1.7 would disable a backend
for SLF4J 2 in the same way, so the application chooses. The two dependency orders of the test cover both versions.
