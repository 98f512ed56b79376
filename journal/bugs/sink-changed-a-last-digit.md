# The Kafka sink saved another last digit than was sent

**Found by** a tester. Under `JsonConverter` and any transform, `20000.119` in a `float` field was saved as `20000.120`, and no record was refused.

**Cause.** A decimal reaches the transforms as a number if its float rounds back to the digits sent. The sink then wrote the float's shortest spelling, which can be another decimal.

**Fix.** `SentDigits` puts the digits back where a value leaves the transforms as the same float. If the record has two decimals with that float, the value is in doubt, and the record is refused. Giving such decimals to the transforms as text was simpler, but would have made a transform that computes fail on everything that C's `%.17g` prints.

**Cost.** Behind a transform, a record with a float is parsed once more. That was not measured.

**Test.** `ConversionTest.aDecimalThatPassesTransformsAsAFloatIsSavedAsItWasSentOrRefused`.
