# An aggregate of a long series exceeds the message limit

**Found by** a model that read the code, as a lead of the [independent checks](../measurements/checks-after-0.4.md).

**How it showed.** On real processes, one row had 199,000 versions in separate buckets, and the series prefix had 1,000 bytes. The aggregate failed, because its page had 209,747,016 bytes.

**Cause.** Every group of a page carried its series, and a page cannot end within a row.

**Fix.** A group omits a series that equals that of the previous group, if the request allows it. Servers and clients of 0.4.0 keep the long form.

**Cost.** Not measured.

**Test.** `PageCostTest#sendsLongSeriesOncePerPage`.
