find_package(fmt REQUIRED GLOBAL)
find_package(tl-expected REQUIRED GLOBAL)
find_package(absl REQUIRED GLOBAL)
add_kestrel_module(base fmt::fmt tl::expected absl::btree)
