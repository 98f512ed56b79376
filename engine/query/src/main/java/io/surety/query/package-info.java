/** What a manifest declares and how its queries run, as plain data. */
package io.surety.query;
