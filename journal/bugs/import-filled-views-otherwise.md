# An import refused some materialized views, and filled others wrongly

**Found by.** A reading of the known issues, and an independent test of the operator's tools.

**How it showed.** A source in the zone `localtime` was refused. A view that depends on `default_text_search_config` or on `app.vat` got other rows,
in silence. One that reads another through a function failed at `--finish`.

**Cause.** `localtime` is a file of the source's machine. Only six settings were passed on. Views were filled in the order of the dump.

**Fix.** The source is asked for a named zone that has always had the same time. The other settings are passed on if the schema could depend on them.
A view that meets an unfilled one is put off.

**Test.** `a_zone_that_is_only_a_file_of_the_source_fills_views_as_it_does_there`,
`views_are_filled_under_the_sources_own_settings_and_after_those_that_their_functions_read`.

**Cost.** None.

An independent test of the fix found that settings of the server or the URL were left out, which is fixed, and [a function that hides an unfilled view](import-filled-a-view-too-early.md).
