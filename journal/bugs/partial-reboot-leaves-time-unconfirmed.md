# A reboot of some hosts needs `clock confirm`

An independent model tester rebooted the hosts of the masters and file servers, while those of the region servers stayed up. The time was unconfirmed, and a longer age limit was refused.

The master ignored the boot clocks of region servers, because heartbeats carry none. It now polls them every 20 s, stores one sample per host first, and stores the row when a new clock responds.
A first version waited 20 s after a failed poll too. It now repeats that after 1 s.

The cost is that poll, and up to 32 stored samples in place of 16. It was not measured.

Test: `DowntimeTest.regionServersProveDowntime`.
