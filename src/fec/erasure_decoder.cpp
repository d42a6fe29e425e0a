#include "fec/erasure_decoder.hpp"

#include <algorithm>

#include "fec/galois_field.hpp"

namespace kestrel {
namespace {

// Equations plus recovered symbols: six blocks of kMaxWindowSize with every source missing.
constexpr std::size_t kMaxEntryCount = 384;
// An empty decoder keeps storage for at most this many equations.
constexpr std::size_t kMaxIdleCapacity = 16;
// The bytes of field arithmetic that take about as long as inspecting one equation.
constexpr std::size_t kEquationWorkBytes = 16;

}  // namespace

std::uint8_t ErasureDecoder::Equation::get_coefficient(std::uint64_t sequence) const {
  return sequence - first < span ? coefficients[sequence - first] : 0;
}

void ErasureDecoder::Equation::trim_coefficients() {
  while (span > 0 && coefficients[span - 1] == 0) --span;
  if (span == 0 || coefficients[0] != 0) return;
  std::size_t zero_count = 1;
  while (coefficients[zero_count] == 0) ++zero_count;
  first += zero_count;
  span -= zero_count;
  std::memmove(coefficients.data(), &coefficients[zero_count], span);
  std::memset(&coefficients[span], 0, zero_count);
}

void ErasureDecoder::Equation::substitute_symbol(std::uint64_t sequence, ByteView symbol) {
  const std::uint8_t coefficient = get_coefficient(sequence);
  if (coefficient == 0) return;
  add_scaled_vector(coefficient, symbol, value);
  coefficients[sequence - first] = 0;
  trim_coefficients();
}

bool ErasureDecoder::Equation::eliminate_pivot(const Equation& other) {
  const std::uint8_t coefficient = get_coefficient(other.first);
  if (coefficient == 0) return true;
  const std::size_t offset = other.first - first;
  if (offset + other.span > kMaxSpan) return false;

  const std::uint8_t factor = divide_elements(coefficient, other.coefficients[0]);
  add_scaled_vector(factor, ByteView(other.coefficients).first(std::max(other.span, kMinVectorSize)),
                    MutableByteView(coefficients).subspan(offset));
  span = std::max(span, offset + other.span);
  trim_coefficients();
  if (value.size() < other.value.size()) {
    value.reserve(other.value.size());  // resize() alone would double the capacity.
    value.resize(other.value.size());
  }
  add_scaled_vector(factor, other.value, value);
  return true;
}

void ErasureDecoder::substitute_symbol(Equation& equation, std::uint64_t sequence, ByteView symbol) {
  work_bytes_ += kEquationWorkBytes + (equation.get_coefficient(sequence) != 0 ? symbol.size() + equation.span : 0);
  equation.substitute_symbol(sequence, symbol);
}

bool ErasureDecoder::eliminate_pivot(Equation& equation, const Equation& other) {
  work_bytes_ +=
      kEquationWorkBytes + (equation.get_coefficient(other.first) != 0 ? other.value.size() + other.span : 0);
  return equation.eliminate_pivot(other);
}

void ErasureDecoder::add_parity(std::uint64_t first_sequence, std::uint8_t row, std::span<const ByteView> sources,
                                ByteView parity) {
  if (row >= kParityRowCount || sources.size() > kMaxWindowSize || parity.empty() || parity.size() > kMaxSymbolSize ||
      first_sequence > UINT64_MAX - kMaxWindowSize || std::ranges::none_of(sources, &ByteView::empty)) {
    return;
  }
  Equation equation{.first = first_sequence, .span = sources.size(), .value = Bytes(parity.begin(), parity.end())};
  for (std::size_t i = 0; i < sources.size(); ++i) {
    const std::uint8_t coefficient = get_parity_coefficient(row, i);
    if (sources[i].empty()) {
      equation.coefficients[i] = coefficient;
    } else {
      add_scaled_vector(coefficient, sources[i], equation.value);
    }
  }
  equation.trim_coefficients();
  for (const RecoveredSymbol& recovered : recovered_) substitute_symbol(equation, recovered.sequence, recovered.symbol);
  insert_equation(std::move(equation));
  collect_solved_equations();
}

void ErasureDecoder::add_source(std::uint64_t sequence, ByteView symbol) {
  std::erase_if(recovered_, [&](const RecoveredSymbol& recovered) { return recovered.sequence == sequence; });
  if (equations_.empty()) return;
  const auto pivot_equation = std::ranges::find(equations_, sequence, &Equation::first);
  if (pivot_equation == equations_.end()) {
    for (Equation& equation : equations_) substitute_symbol(equation, sequence, symbol);
  } else {
    Equation equation = std::move(*pivot_equation);
    equations_.erase(pivot_equation);
    substitute_symbol(equation, sequence, symbol);
    insert_equation(std::move(equation));
  }
  collect_solved_equations();
}

std::optional<RecoveredSymbol> ErasureDecoder::pop_recovered() {
  if (recovered_.empty()) return std::nullopt;
  RecoveredSymbol result = std::move(recovered_.back());
  recovered_.pop_back();
  return result;
}

void ErasureDecoder::discard_before(std::uint64_t sequence) {
  std::erase_if(equations_, [&](const Equation& equation) { return equation.first + equation.span <= sequence; });
  if (equations_.empty() && equations_.capacity() > kMaxIdleCapacity) equations_.shrink_to_fit();
}

std::size_t ErasureDecoder::get_held_bytes() const {
  std::size_t total = 0;
  for (const Equation& equation : equations_) total += sizeof(equation) + equation.value.capacity();
  for (const RecoveredSymbol& recovered : recovered_) total += sizeof(recovered) + recovered.symbol.capacity();
  return total;
}

bool ErasureDecoder::has_spare_capacity() const {
  return equations_.size() + recovered_.size() + kMaxWindowSize < kMaxEntryCount;
}

void ErasureDecoder::insert_equation(Equation equation) {
  for (const Equation& other : equations_) {
    if (!eliminate_pivot(equation, other)) return;
  }
  if (equation.span == 0) return;
  if (equations_.size() + recovered_.size() >= kMaxEntryCount) evict_oldest_entry();
  // A pivot appears in one equation only, so dropping that equation loses nothing about any other symbol.
  for (Equation& other : equations_) {
    if (!eliminate_pivot(other, equation)) other.span = 0;
  }
  equations_.push_back(std::move(equation));
}

void ErasureDecoder::collect_solved_equations() {
  for (Equation& equation : equations_) {
    if (equation.span != 1) continue;
    // Scales the value in place: value + (inverse + 1) * value = inverse * value.
    std::array<std::uint8_t, kMaxSymbolSize> copy;
    copy_bytes(equation.value, copy);
    add_scaled_vector(divide_elements(1, equation.coefficients[0]) ^ 1, copy, equation.value);
    const auto position =
        std::ranges::lower_bound(recovered_, equation.first, std::greater(), &RecoveredSymbol::sequence);
    recovered_.insert(position, {equation.first, std::move(equation.value)});
  }
  std::erase_if(equations_, [](const Equation& equation) { return equation.span <= 1; });
}

void ErasureDecoder::evict_oldest_entry() {
  if (equations_.empty()) {
    recovered_.pop_back();
  } else {
    equations_.erase(std::ranges::min_element(equations_, {}, &Equation::first));
  }
}

}  // namespace kestrel
