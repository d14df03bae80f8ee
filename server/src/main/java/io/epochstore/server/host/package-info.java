/** Opens, hands off and closes the containers that the assignment gives to this node. */
@NullMarked
package io.epochstore.server.host;

import org.jspecify.annotations.NullMarked;
