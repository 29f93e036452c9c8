# A formula's function took another order of jsonb

**How it showed.** Under a locale, 0.2.0 stored `false` in a generated column whose function was `to_jsonb(t) < to_jsonb('P')`. After the upgrade the same row got `true`, against [CORRECTED-2](../corrected-results.md). No release had this.

**Cause.** A function was held to both orders only if the word `jsonb` could be reached from a formula. A value has that type without the word if it comes from a call, a row, a domain, `%TYPE` or a polymorphic parameter.

**Fix.** Each of those now counts as the word.

**Test.** `roles::a_formula_gets_no_other_order_of_jsonb_from_a_function_that_does_not_name_the_type`.

**Cost.** In a database with such a formula, more functions get 0A000 where the two orders differ.
