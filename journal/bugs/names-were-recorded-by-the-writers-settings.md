# A `regclass` was sent as its writer would see it

**Found by.** An independent test.

**How it showed.** It stopped a subscriber for good, and a composite value with such a field arrived with another date.

**Cause.** Such values are recorded as text, and that was written with the session's search path, DateStyle and digits.

**Fix.** Names are qualified, and all else is written in ISO with every digit.

**Test.** `a_value_with_names_in_it_arrives_the_same_whatever_its_writers_settings`.

**Cost.** A consumer gets such values in that form, whatever its own settings are.
