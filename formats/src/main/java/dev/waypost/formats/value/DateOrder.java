package dev.waypost.formats.value;

/// The order of day, month and year in dates that do not show it, such as 01/02/2024 or 250724.
public enum DateOrder {
  DMY,
  MDY,
  YMD
}
