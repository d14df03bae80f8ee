# A node of 0.2.0 drops an append's attribute update

- **Found by** a model, by reading the documents.
- **Symptom.** The append succeeded without its attribute update or event time.
- **Cause.** Protocol Buffers ignore an unknown field.
- **Fix.** The Java client refuses such an append, and sends nothing, if the node that opened the writer returned no receipt, as those nodes do not. Other clients remain affected: the released node cannot be changed, and a request that it refuses would be refused by 0.3.0 too.
- **Test.** `SegmentWriterTest.annotationIsNotSentToANodeThatIgnoresIt`, with a scripted node.
- **No expected-failure test.** The wrong answer comes from the released node alone, so no code of this version runs in the case, and the build does not contain that node.
