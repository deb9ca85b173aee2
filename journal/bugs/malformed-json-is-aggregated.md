# Malformed JSON was aggregated

An independent model tester found that `{"v":5,"a":1,garbage` and `{"v":5} trailing` counted as 5, although any value other than a JSON object must fail the query.

**Cause.** The parser, its templates and the syntax for columnar blocks all stopped one token after the field.

**Fix.** All three check the whole value. A template now covers a whole object, of at most 4 KiB.

**Cost.** The text after the field is read too. If it has escapes, exponents or non-ASCII strings that vary, each object takes the parser instead of a template. Not measured.

**Tests.** `JsonFieldParserTest.rejectsMalformedTextAfterTheField`. The existing random tests compare the templates and the columnar syntax with the parser.
