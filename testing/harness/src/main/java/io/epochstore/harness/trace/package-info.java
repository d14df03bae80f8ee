/** What clients sent and received, and the rules that this trace must satisfy. Makes no request. */
@NullMarked
package io.epochstore.harness.trace;

import org.jspecify.annotations.NullMarked;
