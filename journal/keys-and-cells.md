# Two stored forms of a value

**Problem.** Keys must sort as SQL does, so 1.0 and 1.00 need the same bytes. Rows must give back
what was stored, so they need different ones. One encoding cannot do both, so there are two, and
`key::is_lossless` says for which types a key can stand in for a cell.

**Keys** spend no byte on "not NULL": the first byte of every encoding avoids 0x00 and 0xff, which
are the NULLs, and inverting the bytes for descending order keeps that true. Integers up to 237 take
one byte, so a TPC-C order line's key (warehouse 1, district 10, order 3000, line 15) is 6 bytes,
where fixed widths with a NULL marker would be 20. Text has 2 added to each byte and ends with 0x01,
which needs no escaping because UTF-8 stops at 0xf4. It costs a glance when reading a hex dump.

**Cells** rely on the row for their length and on the catalog for their type, so an integer is its
significant bytes alone and 12345.67 takes four. Encoding and decoding that took 26 ns together.
A derived serde encoding would have been less code, but would make the order of an enum's variants
a disk format.

These sizes are counted from the formats; no rival was built or timed.
