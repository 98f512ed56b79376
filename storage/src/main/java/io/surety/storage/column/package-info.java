/** A column of numbers that can be searched by value without being sorted or decoded. */
package io.surety.storage.column;
