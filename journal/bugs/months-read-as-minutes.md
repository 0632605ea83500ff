# A duration in months was read as minutes

**Found by** an independent model that tested the operator's tools.

**Symptom.** `retention set 1M` meant a month, but `branch expire --at 1M` a minute, and `retention set "1Y 6M"` a year
and six minutes. `--at 18:00:00` meant 18 hours from now.

**Cause.** Both parsers lowercased the whole text, and one library reads a time of day as a duration.

**Fix.** A text with the unit `M` is never lowercased, and a time of day needs a date.

**Cost.** Those forms are refused as ambiguous.

**Test.** `bad_names_and_times_change_nothing`.
