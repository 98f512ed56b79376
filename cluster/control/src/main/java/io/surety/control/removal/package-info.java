/** What the surviving nodes know when others are to be removed, and what follows from it. */
package io.surety.control.removal;
