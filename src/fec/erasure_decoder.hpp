// Recovers the missing source symbols of one flow by incremental Gauss-Jordan elimination.
#pragma once

#include <optional>
#include <utility>

#include "fec/erasure_code.hpp"

namespace kestrel {

struct RecoveredSymbol {
  std::uint64_t sequence = 0;
  Bytes symbol;  // Zero-padded to the size of the longest parity that contributed to it.
};

// Stores only equations over missing symbols. The caller stores the sources, including those that it pops.
class ErasureDecoder {
 public:
  // sources[i] is the symbol first_sequence + i, or an empty view if it is missing. Does no field arithmetic if none is
  // missing. Ignores a parity whose row, window or size is out of range.
  void add_parity(std::uint64_t first_sequence, std::uint8_t row, std::span<const ByteView> sources, ByteView parity);
  // Adds a source that arrived after some parity. O(1) if the decoder is empty.
  void add_source(std::uint64_t sequence, ByteView symbol);
  // Returns each missing symbol once, as soon as it is determined, lowest sequence number first.
  std::optional<RecoveredSymbol> pop_recovered();
  // Drops the equations that involve only symbols before `sequence`.
  void discard_before(std::uint64_t sequence);
  // At most 1 MB for any input: at the limit, the oldest equation is evicted.
  [[nodiscard]] std::size_t get_held_bytes() const;
  // True if one more equation, and then those of a whole window, fit without an eviction.
  [[nodiscard]] bool has_spare_capacity() const;
  // Returns the work since the last call, in bytes of field arithmetic or their equivalent.
  std::size_t take_work_bytes() { return std::exchange(work_bytes_, 0); }

 private:
  // Elimination across overlapping windows widens an equation. One that would exceed this span is dropped.
  static constexpr std::size_t kMaxSpan = 256;

  // The sum of coefficients[i] * symbol(first + i) over i < span equals `value`.
  struct Equation {
    std::uint64_t first = 0;
    std::size_t span = 0;
    Bytes value;
    // Zero from `span` on. The extra bytes let vector instructions process a short span.
    std::array<std::uint8_t, kMaxSpan + kMaxWindowSize> coefficients{};

    [[nodiscard]] std::uint8_t get_coefficient(std::uint64_t sequence) const;
    void trim_coefficients();
    void substitute_symbol(std::uint64_t sequence, ByteView symbol);
    // Cancels the term of other.first. Returns false if the result would exceed kMaxSpan.
    bool eliminate_pivot(const Equation& other);
  };

  void substitute_symbol(Equation& equation, std::uint64_t sequence, ByteView symbol);
  bool eliminate_pivot(Equation& equation, const Equation& other);
  void insert_equation(Equation equation);
  void collect_solved_equations();
  void evict_oldest_entry();

  // In reduced row echelon form: an equation's `first` is its pivot, and appears in no other equation.
  std::vector<Equation> equations_;
  std::vector<RecoveredSymbol> recovered_;  // By descending sequence number.
  std::size_t work_bytes_ = 0;
};

}  // namespace kestrel
