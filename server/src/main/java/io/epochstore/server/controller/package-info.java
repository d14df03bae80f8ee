/** The elected controller, which turns the health of the members into the next assignment. */
@NullMarked
package io.epochstore.server.controller;

import org.jspecify.annotations.NullMarked;
