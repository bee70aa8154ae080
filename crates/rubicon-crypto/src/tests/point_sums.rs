use curve25519_dalek::{EdwardsPoint, Scalar};

use super::list_kernels;

#[test]
fn sums_equal_the_library() {
    // The pairs include the identity, equal points and opposite points.
    let multiples = (0..9u64).map(|factor| EdwardsPoint::mul_base(&Scalar::from(factor.pow(9))));
    let points = Vec::from_iter(multiples.flat_map(|point| [point, -point]));
    let encodings = Vec::from_iter(points.iter().map(|point| point.compress().0));
    let count = points.len();
    for (kernel, pair_count) in list_kernels()
        .into_iter()
        .flat_map(|kernel| [0, 1, 9, count * count].map(|pair_count| (kernel, pair_count)))
    {
        let decoded = kernel.decode_points(&encodings);
        let (pairs, mut expected): (Vec<_>, Vec<_>) = (0..pair_count)
            .map(|index| (index / count, index % count))
            .map(|(left, right)| {
                let sum = points[left] + points[right];
                ([&decoded[left], &decoded[right]], sum.compress().0)
            })
            .unzip();
        assert_eq!(kernel.add_points(&pairs), expected, "{}", kernel.name());
        expected.iter_mut().for_each(|sum| sum[31] &= 0x7f);
        assert_eq!(kernel.add_points_without_sign(&pairs), expected);
    }
}
