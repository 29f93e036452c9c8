# A pipeline that changed its encoding stored other letters

**Found by.** An independent test.

**How it showed.** After `set_config('client_encoding', ...)`, the next statement's literals were read in the former encoding. Names in answers that were not yet sent went out in the last.

**Cause.** The gateway converted a message while the statements before it were still queued, and its output only as it flushed.

**Fix.** A statement whose text is not ASCII is read only once those before it have run. The output is flushed when the encoding changes.

**Test.** `each_statement_of_a_pipeline_is_read_and_answered_in_the_encoding_of_its_time`.

**Cost.** In a pipeline, an unprepared statement whose text is not ASCII begins a new step, and so costs a round trip. Parameters do not count.
