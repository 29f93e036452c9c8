# Dates with quotes or brackets were refused

**How it showed.** `(body -> 'at')::text::timestamptz` and a web log's `07/Mar/2024:10:30:00` got 22007.

**Cause.** Only commas and parentheses were passed over between fields. PostgreSQL passes over all punctuation that cannot begin a number, in intervals too.

**Test.** `date_punctuation.slt`. Each ASCII mark was also put at each gap of 18 values, on both servers: none of the 4,032 was read as another value. Some that PostgreSQL refuses are accepted,
and a `-` straight after a lone number, as in `1- day`, is still refused.
