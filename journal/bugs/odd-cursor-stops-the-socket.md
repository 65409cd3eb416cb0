# One odd cursor made a library drop its socket again and again

**Found by** a model that was testing the libraries on real processes.

**How it showed.** With the cursor `E-01`, a healthy topic of the same Python client got none of 20 events. A watch from past the head got nothing.

**Cause.** The replica answers with `E-1`, or with a lower value, and the library took either for a faulty replica.

**Fix.** Python, Java and Go refuse a leading zero with `bad_cursor`. Python's watch lets its first value be lower than the application's cursor.

**Test.** In `clients/conformance/particular.test.ts`: "a cursor with a leading zero stops no other topic"; and `test_a_watch_from_past_the_head_gets_the_newest_value`.

**Cost.** None.
