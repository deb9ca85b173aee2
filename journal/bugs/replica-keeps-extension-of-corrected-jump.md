# A replica keeps the extension of a jump that its source has undone

An independent model tester rebooted a source's hosts, and set their clocks 55 s ahead for 6 s. A cell with an age limit of 30 s expired in the source, and was readable in the replica after 45 s.

A replica only added and enlarged [extensions](copies-lack-lifetime-extensions.md), because a master of 0.4.0 sends none.

A synchronized master now sends its time with the list. The replica drops an extension that the list no longer covers, allowing for how far that time is behind its own.
The tester proposed to replace the list whenever it is complete. But an extension also shrinks when the source's clocks fall behind again, and a replica with correct clocks would then erase live cells.

The cost is one optional field in the response. By the code, a promotion or a backup during the wrong jump still keeps its extension. That was not run.

Tests in `ReplicaLifetimeTest`: `correctedJumpOfSourceExtendsNoLifetime` and `keepsLifetimeWhenSourceFallsBehindAgain`.
