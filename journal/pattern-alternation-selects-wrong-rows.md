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
