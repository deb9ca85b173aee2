# The Kafka sink stores what the converter has cast to a declared type

**Found by** an independent model tester, on real processes.

**How it showed.** With `schemas.enable=true`, an `int32` of 3000000000 was stored as -1294967296, and an `int64` of 31.5 as 31. No error appeared.

**Cause.** [The earlier check](sink-stores-other-number-than-record.md) predicted only the conversions without a schema. With one, `JsonConverter` casts each value to its declared type. That also turns the text `"12"` or `"NaN"` into 0, and any other value of a boolean into false.

**Fix.** `SchemaEnvelopes` lists the payload's values with their declared types, and `AlteredNumbers` adds those that the cast changes. A record is invalid if it would store one. Rounding a double to a declared `float`, or an integer of up to 17 digits to a `double`, stays valid: the schema asks for it.

**Gaps in that fix.** A second model tester found that an `int16` of 40000 was still stored as -25536 in two cases: with the schema in the converter's `schema.content`, where a record has no envelope, and after a `Cast` to `int32`, because the check compared boxed types. The sink now reads `schema.content` from the connector or the worker, and after a transformation rejects an equal value of any number type, or false for 0. A `float` of 1e-50, which became 0, is invalid too.

**Cost.** Each JSON record with a schema is parsed a second time. That was not measured.

**Tests.** `RecordMapperTest#rejectsValueThatConverterHasChangedToItsDeclaredType`, `#acceptsValueOfItsDeclaredType`, `#rejectsValueThatConverterHasChangedToTypeOfSchemaContent` and `#rejectsChangedValueAfterCastToAnotherType`.
