/** From SQL text to typed relations, refusing what cannot run, with its position. */
package io.surety.sql.bind;
