# A pattern with alternation selected the wrong rows

An independent model tester found that `E\d+|[Ee]rror` omitted the value `error`, and that `[Ee]rror|E\d+` matched `e42`, so that a conditional delete removed that row.
The same tester saw that `(?i)` folded bytes above 0x7f, and that `{+` was rejected.

## Cause

RE2/J 1.8 reduces `[Ee]`, `(?i:e)` and `(?:E|e)` to the literal `E` with a folding flag (`Parser.push`). `Parser.factor` then extracts a common first element of adjacent
alternatives, and `Regexp.equals` compares literals without that flag. Both alternatives get the flag of the first.

RE2/J also has no Latin-1 mode, so it folds 0xc3 with 0xe3. In UTF-8 these start unrelated characters, and RE2 folds only ASCII in that mode.

## Fix

`PatternTranslator` asks RE2/J which bytes each one-byte token matches. Beside an alternation, a token that matches one upper-case letter becomes a class with a
private-use character, which no byte matches. RE2/J compares classes correctly. A token whose folding reaches above 0x7f becomes a case-sensitive class.

| rejected by reading | reason |
| --- | --- |
| Start each alternative with an empty group | It ends all factoring. A list of 2,000 vehicle ids compiles to 628 instructions, and would need one per character, so reads within the limit on steps would fail |
| Rewrite only `[Ee]` and `(?i)` | `(?:E\|e)` also becomes a folded literal |

## Cost

Compilation is slower, because RE2/J copies the rest of the pattern at each group. Programs are cached, and those above 1,000 terms are compiled off the event loop.
The best of three compilations in a new JVM, on a shared machine:

| pattern | before | after | instructions |
| --- | --- | --- | --- |
| `(?i)warning\|error` | 0.3 ms | 4 ms | 15, unchanged |
| 2,000 alternatives such as `VAN-00123` | 23 ms | 467 ms | 628, unchanged |
| 20,000 upper-case letters and one alternative | 223 ms | 1,663 ms | 20,004, unchanged |

## Test

`BytePatternTest` has the examples, and compares 10,000 seeded patterns on 400 inputs each with the JDK's matcher. Without the fix, 9 of its 16 cases fail, that comparison among them.

## A regression

A second model tester hung every region server with `(?ui)[a-z\x{0100}-\x{ffff}]+`. The guard against RE2/J's endless case folding relied on RE2/J rejecting
the unknown flag first, and the translator compiled the class before that. The guard now accepts any flags before the `i`.
`rejectsWideCodePointUnderCaseFlagBesideUnknownFlag` failed without that.

## Legal patterns were "too complex"

A third model tester found that two keys with a shared prefix of 4,000 upper-case letters were rejected, which 0.2.0 accepted. RE2/J factors a prefix of classes with one
recursion per term. It also recurses over optional terms while it matches, so `((a?){1000}){5}`, of 15,005 terms, was rejected too.

The depth is bounded by the limit on terms, so `DeepRecursion` repeats a compilation or a row after a stack overflow, on a thread whose stack suffices for that limit.
The first attempt did so for each match. It was replaced before it was measured, since a row of many cells would start many threads from the event loop.
**Cost:** such a pattern takes an overflow, a background task and a thread per row.
`compilesAlternativesWithTheLongestSharedPrefix` and `RowFilterTest.matchesTheLongestRunOfOptionalTerms` failed without the fix.

## A long class paused the event loop

The same tester saw a pause of 2.8 s from a class of 10,000 `\W` under `(?i)`, which is one term. Patterns of over 256 bytes in all now compile in the background, and
each compilation counts towards the work of its request. **Cost:** more patterns wait in the background queue on their first use.
With more than 32 distinct patterns on a shard, pages end early and compile again: an independent model tester measured 1.5 to 3.3 s for 48 such scans, against 0.6 to 0.9 s before.
The second case of `RowFilterTest.compilesALargePatternInTheBackground` failed without that.

## Unicode classes were not folded

An independent model tester saw `(?i)\P{Ll}` match `A`. RE2 folds a class and then negates it. RE2/J does not add the other case of ASCII letters to `Ll`, so
`(?i)\p{Ll}` and the forms in brackets were wrong too. `PatternTranslator` now evaluates `Ll` and `Lu` as `L` for ASCII bytes under `(?i)`.
**Cost:** one more compilation per distinct such class. Six new cases of `matchesAsRe2InLatin1Mode` failed without the fix.

## A comparison with RE2

An independent model tester compared 128,000 patterns on a running cluster with RE2 20220601 in Latin-1 mode. That release folds bytes above 0x7f, and has the factoring bug too.
RE2 2025-11-05 has neither: of 41,023 patterns, none differed on ASCII or in folding. Two differences were real.

| difference | cause | fix |
| --- | --- | --- |
| `\p{Ll}` matched 0xaa and 0xba, and `\pP` missed 0xa7 and 0xb6 | RE2/J has the categories of Unicode 6.0 | A class that differs becomes a list of bytes |
| `[^[:]` was rejected | RE2/J takes `[:]` for a named class | The colon is escaped |

Afterwards, none of 35,398 patterns matched differently. A few malformed ones are accepted that RE2 rejects, such as a backslash before a byte above 0x7f.
**Cost:** 256 matches per distinct Unicode class of a pattern, at its compilation. Ten new cases of `matchesAsRe2InLatin1Mode` failed without the fix.
